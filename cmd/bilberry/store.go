package main

import "github.com/spf13/cobra"

func newStoreCommand() *cobra.Command {
	return newGroupCommand("store", "Mirror, repair and move the object store",
		newStoreMirrorCommand(), newStoreRepairCommand(), newStorePromoteCommand(), newStoreAddURLCommand())
}

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Recover a cluster from a mirror or copy, and retire its former bucket",
		newClusterRecoverCommand(), newClusterRetireCommand())
}
