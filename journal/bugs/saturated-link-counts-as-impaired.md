# Clients that saturated the links made healthy brokers impaired

**Found by** an independent model tester, as the case `core3/01-overloaded-link-counts-as-impaired`.

**How it showed.** 150 consumers replayed a topic over links of 100 Mbit/s. Within 30 s all three brokers were impaired, and the first one drained.

**Cause.** A [connection check](impaired-broker-keeps-keys.md) must send 1 MiB in about 2 s, but gets only one connection's share of the checker's outbound link.
Producers on the target's inbound link had the same effect.

**Fix.** A large check first sends the small frame. If that is acknowledged and the rest times out, the check is *slow*, which a bad certificate, a firewall rule or a wrong MTU never causes.
A slow check counts as passed in two situations.

- The target gossips that it has received 4 Mbit/s of data over the last 5 s, so its inbound link carries the required rate. That [also excused slow links](slow-inbound-link-keeps-keys.md), and now needs a comparison.
- The checker has moved that much data, and no large check of another peer has run at four times the required rate. A slow check of a busy checker starts such a comparison at once.

Among brokers that move less than 4 Mbit/s, the verdicts are as before.

**Options not taken.** The checker's own rate alone proves nothing, since a busy broker on a fast link must still report a slow neighbor. Small checks are no comparison,
because they are often fast on a saturated link with a short queue.

**Tests.** `SaturatedLinkTest`. Two of its tests fail without the fix, and two guard the reports of slow links.

**Cost.** A busy checker reports a slow inbound link up to about 7 s later, and sends 1 MiB to its other neighbor about every 5 s meanwhile. A busy checker whose own link is below 16 Mbit/s
reports no slow link. Client connections now count their bytes.

**What remains.** The checks take their own share of a link. The first version of the tests had links of 8 Mbit/s and four clients each, which left the clients less than 4 Mbit/s, and the verdicts remained.
The tests now have 16 Mbit/s, and an explained check is repeated after 5 s and not at once. By reading, a verdict is also still possible if other programs saturate the link of an idle broker, if an uplink that several brokers share is saturated,
or if packet loss makes the handshakes of two checkers time out twice in a row.
