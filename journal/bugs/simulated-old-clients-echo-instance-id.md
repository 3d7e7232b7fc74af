# Eight upgrade seeds failed with `UNSUPPORTED_VERSION` for a group's instance ID

**Found by** new simulator seeds at `88cb9830`: 25100001, 014, 015, 027, 030, 040, 079 and 096.

**Cause.** It was the simulator's. An old client there is the present code with a lower wire version. After the finalization, it received the group's instance ID, and sent it back in its next join, which its connection could not carry.
A released client's parser discards that field.

**Fix.** `ReleasedClientNetwork` removes the field from the responses to such clients. No checker changed. `RollingUpgradeIT` runs the real client of 0.3.0 after a finalization.

**Test.** The eight seeds, on `88cb9830` with only this change.
