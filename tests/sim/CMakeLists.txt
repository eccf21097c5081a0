add_test(NAME model COMMAND ${PROJECT_SOURCE_DIR}/model/check.py)
set_tests_properties(model PROPERTIES TIMEOUT 900 LABELS model)
