# The manual's clear left a shared plug-in's pages

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** `Cache(namespace=...).clear()` returned True, and the page still hit.
- **Cause.** That clears the private namespace of the same name, which by design has nothing in common with the shared one.
- **Fix.** The manual names both options.
- **Test.** `test_private_and_other_namespaces_stay_apart` has the behaviour, which did not change.
