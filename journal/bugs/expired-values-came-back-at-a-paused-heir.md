# Values that expired on their way came back

- **Who.** Found by a model that tested greatest ages.
- **How it showed.** Values expired while their heir was paused. The age was then raised, and all hit again.
- **Cause.** The heir dated them by the rule that stood as it adopted them.
- **Fix.** The manifest has each value's greatest age at the giver, and the heir takes none that has passed it.
- **Tests.** `Adoption.TakesNothingThatHasExpiredByItsGiversRule`.
- **Cost.** A value is also dropped if the age is raised while it is on its way, and the old one then runs out.
