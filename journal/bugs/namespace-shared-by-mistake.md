# `token create` shared the wrong namespace

An independent model tester found this (`rights/01`, `rights/08`).

**How it showed.** `--namespace NAME` stored retries twice if the token NAME had another namespace or none, or if NAME was mistyped.
A new token whose name was another token's namespace shared that one silently, and its acknowledged records were dropped as duplicates.

**Cause.** The command derived a namespace from a text, and never looked at the file's tokens.

**Fix.** `--namespace` takes the namespace of the token with that name, or else a namespace that the file has. Anything else is refused. A default namespace that another token uses is refused too.

**Tests.** `TokenCommandTest#namespaceOptionSharesTheNamespaceOfTheNamedToken` and `#newNameDoesNotGetANamespaceThatIsInUse`.

**Cost.** `--namespace` no longer invents a label. To share the namespace of a deleted token, create that token again first.
