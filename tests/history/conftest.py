def pytest_collection_modifyitems(items):
    """xdist deals tests in pairs, so put a short cluster before each of the longest."""
    places = [
        at for at, item in enumerate(items) if item.path.name == "test_history.py" and "long" in item.keywords
    ]
    ours = [items[at] for at in places]
    longest = [item for item in ours if "_long_" in item.name]
    middling = [item for item in ours if "_changes_" in item.name]
    short = [item for item in ours if item not in longest + middling]
    paired = [item for pair in zip(short, longest, strict=False) for item in pair]
    for at, item in zip(places, dict.fromkeys([*paired, *middling, *ours]), strict=True):
        items[at] = item
