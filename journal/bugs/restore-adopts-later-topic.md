# A restore from directories served a topic that was created after the backup

A topic was backed up, deleted, created again and archived. After the restore, the rebuild found the newer topic's manifests, and gave the name to the topic
with the latest stream. It thus deleted the topic that the restore was meant to bring back.

The inventory now ignores a topic that only the generations before the restore know. The test is
`ArchiveLossTest#restoreIgnoresTheArchiveOfATopicThatTookTheNameAfterTheBackup`.
