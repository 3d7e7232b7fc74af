# The installed client jar

**Problem.** The client did not start beside Netty 4.1 or an older Protobuf, because Maven picks one
version of each for the whole application.

| Option | Result |
|---|---|
| A second, shaded artifact | Not built. Programs that use the documented coordinates would still fail. |
| Shade in the `package` phase | Not built. The other modules share Netty and Protobuf types with the client, and every build would pay for it. |
| Shade in the `install` phase, into a separate file with its own POM | Chosen. The documented command and coordinates stay, and `verify` is unchanged. |

The cost is that the project's other modules must be built with `-am`, never against an installed client.
`bin/check-packaging client` runs the example on JDK 17 beside Netty 4.1.118 and Protobuf 3.25.5.
