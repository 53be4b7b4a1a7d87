# Keeping a store's chunks compressed until they are needed
