# The remedy for a changed module fails if two modules are involved

Group: identity. Kind: lesser fault. Rank: 4. State: fixed.

**Found by.** An independent check, which pasted each refusal's remedy.

**How it showed.** The script had changed a list that `sea` imports from `tables`. The refusal said to reload `sea` and then `tables`, and the job was refused again.
For a registry that a plugin fills on being imported, both remedies dropped the plugin.

**Cause.** The reloads were in the order of the alphabet. And the message knew no case in which the client's value is the one that an import should make.

**Fix.** They are in the order in which the machine has finished importing. The message also says to import such a plugin inside the function.

**Test.** `test_modules_are_to_be_reloaded_after_those_that_they_import` and `test_a_plugin_that_the_function_imports_fills_its_registry`.

**Limit.** A module that has taken a class from a reloaded one is named only by the next refusal.
