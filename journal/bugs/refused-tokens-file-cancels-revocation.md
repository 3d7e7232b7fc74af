# A refused tokens file cancelled its revocations

Independent model testers found this (`rights/06`, `upgrade/07`).

**How it showed.** An operator deleted a leaked token without a namespace, and created its name again. The leaked token kept working at the health `ok`, and no broker could restart.

**Cause.** The new line got the default namespace, and brokers remember each name's namespace. They refused the whole file, with its deletion, and only logged that.

**Fix.**

- A refused file still revokes tokens and rights (`TokenLoader`, `TokenTable.applyRevocations`), and otherwise keeps the old contents.
- The health has the advisory `files` while a broker refuses its tokens file or a TLS file. The metric `degraded` has it too, which the first version had omitted.
- A starting broker leaves out a token whose namespace has changed. It still refuses a file that `token list` refuses, and one that leaves no producing token.
- `token create` and `token upgrade` record each unusual namespace in a comment, and `token create` refuses to give that name another. A comment keeps the file valid for 0.3.0.

The first version applied every parsable line of a token in use, and revoked each token whose hash was absent. A second independent model tester broke that in three ways.
A truncated file, or another cluster's, revoked tokens that nobody had deleted. A line that was wrapped before `groups=` gave its token all groups. A comment in Windows-1252 still cancelled the revocation.
A refused file now only narrows grants, and only if it has the same header and no cut last line. An invalid line protects the tokens that it names, and the line before it.

Serving the new token with the remembered namespace was rejected, because a broker with a new disk remembers none, and would map the same ID differently.

**Tests.** `TokenLoaderTest`, `NamespaceFileTest#startLeavesOutOnlyTheTokenWhoseNamespaceHasChanged`, `TokenCommandTest#deletedNameIsCreatedAgainOnlyWithItsNamespace` and `RecreatedTokensIT`.
The cases now end at the refusal of `token create`, so only that last test covers the brokers' part on real processes.

**Cost.** One field of the gossip, which 0.3.0 ignores. A broker that restarts on a refused file accepts its other new tokens, which the running brokers do not, and then counts as impaired until the file is corrected.

**Later finds.** Further independent model testers read two more mistakes. A file that was cut before a line's namespace parsed, was refused for that namespace, and then revoked all later tokens. It now counts as cut.
A note with `=` protected the token whose name it started with, and the line above it. An invalid line without a hash now does so only if its first or second word is a field.
The tests are `TokenLoaderTest.fileThatIsCutAnywhereInsideALineWithANamespaceRevokesNothing` and `noteWithAnEqualsSignProtectsNoToken`. A cut file that is valid equals an edited one, so it still revokes the tokens that it lacks.
