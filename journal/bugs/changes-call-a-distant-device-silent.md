# Beside a near device, changes called a distant one silent

- **Found by** a model that tested [the fix for distant devices](commands-call-a-distant-device-silent.md).
- **How it showed.** With one of two devices 0.75 s away, `fence`, `ban`, `extent reclaim`, `device drain` and `undrain` said that it did not answer.
- **Cause.** Early rounds leave the distant device behind. The first round that waits for it takes more than the 5 s, and the command gave up in the middle of that, on the earlier round's word.
- **Fix.** If every device that was left behind has answered since, the next round may run past the timeout. That holds once for each change, so a device that answers only now and then cannot keep a command waiting.
- **Test.** `LaggingDevice.IsWaitedForThoughItsFirstRoundOutlastsTheTimeout`.
