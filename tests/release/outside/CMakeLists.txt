# A user's project, which test_packaging.py builds against an installed Tenure.
cmake_minimum_required(VERSION 3.25)
project(outside C CXX)

find_package(tenure 0.1 REQUIRED)

add_executable(from_cc main.cc)
target_link_libraries(from_cc PRIVATE tenure::tenure)
add_executable(from_c main.c)
target_link_libraries(from_c PRIVATE tenure::tenure)
