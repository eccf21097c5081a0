# An add with an id was made twice during a move

- **Found by** a model that tested the core.
- **How it showed.** While a device's spare ran as `unnamed`, an add that was repeated with its id made a second extent on another device.
- **Cause.** The search for the earlier add read the inbox of whichever server answered. The spare's was empty.
- **Fix.** Each try of such an add first requires every device to be one that may answer for the pool, as a release does.
- **Cost.** A repeat reads the pool's status once more, and fails while a device waits for the managers.
- **Test.** `test_an_add_with_an_id_does_not_take_the_spares_word`.
