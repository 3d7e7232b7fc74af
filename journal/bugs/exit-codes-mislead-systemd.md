# Exit codes made systemd restart the wrong failures

**Found by** an independent model tester.

**How it showed.** A clock behind the certificate's start gave exit code 2, after which the unit does not restart. A wrong `tokens-file`, `id` or
`cluster-id` gave 1 or 70, so the unit would restart without end. The tester compared the codes with the unit; systemd itself was not run.

**Cause.** The exit code followed the exception's class.

**Fix.** A certificate that is not valid yet exits with 1, and the unit starts after `time-sync.target`. An unreadable tokens file and
`MEMBERSHIP_REFUSED` exit with 2.

**Test.** `SecurityOptionsTest.certificateThatIsNotValidYetIsNoConfigurationError` and `missingTokensFileIsAConfigurationError`, and
`BrokerProcessIT.refusedMembershipIsAConfigurationError`.

**Cost.** A script that expects 70 for `MEMBERSHIP_REFUSED` must change.
