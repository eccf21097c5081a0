# The package could not be upgraded in some languages

- **Found by** a model that checked what the code assumes of dpkg.
- **Cause.** `postinst` and `postrm` took the third word of a translated line for a path.
- **Fix.** The scripts run what they parse under `LC_ALL=C`. No other script of the product parses translated output.
- **Test.** `tests/release/test_package_upgrade.py`, in four languages.
