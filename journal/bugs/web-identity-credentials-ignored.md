# Web identity credentials were ignored, and the broker signed with the next key in the chain

An independent model tester found this (`contracts/09`).

**How it showed.** With `AWS_WEB_IDENTITY_TOKEN_FILE` and `AWS_ROLE_ARN`, STS got no request, and S3 got the key of the credentials file.

**Cause.** The SDK loads its providers for roles and single sign-on by name, and the build lacked their modules.

**Fix.** The module `s3` depends on `sts`, `sso` and `ssooidc`.

**Test.** `CredentialSourcesTest` checks that the classes are present. Only the case assumes a role, against a mock. Profiles with `role_arn` and single sign-on were not run.

**Cost.** A few more jars in the release. A broker that has a web identity token now uses that role instead of a later source.
