# A give was lost when its record's serial wrapped

- **Found by** a model that followed other models' leads.
- **How it showed.** With the records aged by 134 million uses, `give` returned and the contents were freed.
- **Cause.** A record's serial has 29 bits, but the arithmetic that matches a body to its record had 64.
- **Fix.** All such arithmetic goes through `steps_since`, which wraps.
- **Cost.** None.
- **Test.** `Terms.OutlastTheWrapOfTheirRecordsSerial`.

The finder's script looks for the inbox by counting four changes of a record for each hand-over. There are now five.
