# A full namespace cost another its values when a host left

- **Found by** a model that tested `cache leave` with two namespaces, before any release had it.
- **How it showed.** None of 114 values were passed on, though 50 of them had room on both heirs.
- **Cause.** Every parcel was judged by the capacity of the giver's largest namespace.
- **Fix.** A lot has its bytes by namespace, and a bid lists every capacity.
- **Test.** `test_a_full_namespace_costs_another_no_value`.
