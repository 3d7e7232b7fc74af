# Two settings were misread without an error

**Found by** an independent model tester.

**How it showed.** An empty `data-dir` stored data in the working directory, and `~/x` created a directory named `~`. A space after a comma in
`http-allow-hosts` disabled that host.

**Cause.** The path was checked only for null, and the list was split without stripping.

**Fix.** Such a `data-dir` is refused, and both HTTP lists allow spaces around commas. A repeated property still takes its last value, as
in every properties file.

**Test.** `MainTest.rejectsInvalidArguments` and `HttpOptionsTest.listsMayHaveSpacesAroundTheirCommas`.

**Cost.** A broker with such a `data-dir` needs the absolute path of its directory.
