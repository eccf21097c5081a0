# Clearing one shared namespace can empty another

- **Found by** a model that compared the manual with the code. The format's page admitted it, and the users' page promised otherwise.
- **How it showed.** Of 3,000 namespaces that were cleared in turn, 6 were already empty. Clearing `n624` empties `n961`.
- **Cause.** A namespace's epoch lies at its id modulo 2^20, so one pair in a million share one.
- **Left open in 0.5.1.** Two fixes were weighed, and neither was built. A second place for each namespace, with the lower of the two in force, would miss a clear by a worker of 0.5.0, which raises only the first. So would a tag of the clearer's name in the epoch, and a second clear would hide the first. Either trades a rare miss for a hit on cleared data. A fix needs a new format of the epochs, which no pool can use while it has a worker of 0.5.0.
- **Test.** `test_a_clear_spares_every_other_namespace`.
- **Fix.** [A clear asks every keeper](../clear-by-asking.md), and there are no epochs.
