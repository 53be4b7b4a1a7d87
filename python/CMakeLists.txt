# Built only by pip (pyproject.toml). The wheel holds the engine and the blockwork command.
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS engine/*.cpp)
nanobind_add_module(_engine NOMINSIZE NB_SUPPRESS_WARNINGS ${sources})
target_link_libraries(_engine PRIVATE Blockwork::algorithms Blockwork::blockwork Blockwork::grids Blockwork::io)
add_dependencies(_engine blockwork_command)

install(TARGETS _engine LIBRARY DESTINATION blockwork COMPONENT python)
install(PROGRAMS $<TARGET_FILE:blockwork_command> DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
