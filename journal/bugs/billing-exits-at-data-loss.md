# The billing example exited at every start after an accepted loss

An independent model tester found this (`groups/14`).

`BillingWorker` did not catch `DataLostException`. A group passes a loss only with a later commit, so each new process met it again. The
worker now logs the loss and continues. The fix costs nothing. The example's `AcceptedLossIT` shows it.
