# A client kept every deleted topic to which it had sent

**Found by** an independent model tester, as a lead of the limits area, and again by the [soak](../leads/halts-settled-0.4.md).

**How it showed.** After 9,000 topics were created, written over HTTP and Kafka, and deleted, a broker's heap had 18,000 `TopicSender`s of about 1 KB each, and each tick visited all of them. A Java client had the same leak.

**Cause.** A sender learned of the deletion only from the answer to a further send.

**Fix.** Once a client knows 64 topics, each new one makes `TopicRegistry` ask whether two of the known ones still exist, in rotation. A timer was rejected: it would add requests to every idle client, and still fall behind a fast churn.

**Test.** `ProducerCreationTest#deletedTopicsAreForgottenWithoutAFurtherSend`.

**Cost.** Two metadata requests per topic beyond the 64th. An idle producer of such a client can now fail with `TOPIC_NOT_FOUND` although a restore has brought its deleted topic back, as a sending one always did.
