/** What the process reports if it exits now. `process.exit` cannot wait for a request. */
export const unreportedSends = { pendingRecordCount: 0, failedProducerCount: 0 };

process.on("exit", () => {
  const { pendingRecordCount, failedProducerCount } = unreportedSends;
  if (pendingRecordCount > 0 || failedProducerCount > 0) {
    console.error(
      `rangelog: at exit, ${pendingRecordCount} records were not acknowledged, and ` +
        `${failedProducerCount} producers had a failed send that no flush has reported; ` +
        "await close() before the exit",
    );
  }
});
