# Reviews of the tests that release 0.4.0 changed
