package main

import "github.com/spf13/cobra"

func newStoreCommand() *cobra.Command {
	return newGroupCommand("store", "Mirror and move the object store", newStoreMirrorCommand(), newStorePromoteCommand(), newStoreAddURLCommand())
}

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Recover a cluster from a mirror or copy, and retire its former bucket",
		newClusterRecoverCommand(), newClusterRetireCommand())
}
