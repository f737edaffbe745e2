package devcluster

import (
	"context"
	"crypto/rand"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// The indexes of definition.MirrorPorts.
const (
	mirrorStorePortIndex = iota
	mirrorProcessPortIndex
	mirrorPortCount
)

// MirrorInfo describes the second emulator and the `store mirror` process that fills it.
type MirrorInfo struct {
	Store StoreInfo `json:"store"`
	// URL serves the metrics of the process. It and ProcessInfo are zero once the cluster has moved to Store.
	URL string `json:"url"`
	ProcessInfo
}

// FindCredentials returns those of the cluster's store or its mirror, if storeURL is one of them.
func (i Info) FindCredentials(storeURL string) (_ emulator.Credentials, isFound bool) {
	if i.Mirror != nil && storeURL == i.Mirror.Store.URL {
		return i.Mirror.Store.Credentials, true
	}
	return i.Store.Credentials, storeURL == i.Store.URL
}

func (d *definition) applyMirrorOption(hasMirror *bool) {
	switch {
	case hasMirror == nil:
	case !*hasMirror:
		d.MirrorPorts = nil
	case d.MirrorPorts == nil:
		d.MirrorPorts = make([]int, mirrorPortCount)
		d.MirrorCredentials = emulator.Credentials{AccessKeyID: "bilberry-dev-mirror", SecretAccessKey: rand.Text()}
	}
}

// getMirrorStoreURL is empty without a mirror.
func (d *definition) getMirrorStoreURL() string {
	if d.MirrorPorts == nil {
		return ""
	}
	return emulator.FormatStoreURL(bucketAndPrefix, formatURL(d.MirrorPorts[mirrorStorePortIndex]))
}

// hasMirrorProcess is false after `store promote` has made the second emulator the cluster's store.
func (d *definition) hasMirrorProcess() bool {
	return d.MirrorPorts != nil && d.getMirrorStoreURL() != d.getStoreURL()
}

func (c *Cluster) prepareMirror(options Options, saved *definition) (err error) {
	if saved.MirrorPorts == nil {
		return nil
	}
	c.MirrorStore, err = saved.prepareEmulator(
		options,
		"mirror-store",
		saved.MirrorPorts[mirrorStorePortIndex],
		1,
		saved.MirrorCredentials,
	)
	if err != nil || !saved.hasMirrorProcess() {
		return err
	}
	port := saved.MirrorPorts[mirrorProcessPortIndex]
	if c.Mirror, err = newProcess(options, "mirror", port, adminapi.MirrorStatusPath); err != nil {
		return err
	}
	c.Mirror.Command = []string{
		options.Binary, "store", "mirror", "--store", saved.getStoreURL(), "--to", saved.getMirrorStoreURL(),
		"--listen", formatAddress(port),
	}
	c.Mirror.environment = append(c.Mirror.environment,
		"BILBERRY_TO_ACCESS_KEY_ID="+saved.MirrorCredentials.AccessKeyID,
		"BILBERRY_TO_SECRET_ACCESS_KEY="+saved.MirrorCredentials.SecretAccessKey,
		"BILBERRY_STORE_CA_FILE="+saved.Settings["store_ca_file"])
	if saved.Credentials != (emulator.Credentials{}) {
		c.Mirror.environment = append(c.Mirror.environment, saved.Credentials.ListEnvironment()...)
	}
	return nil
}

// startIfPresent starts process, unless it is nil, and waits until it is ready.
func startIfPresent(ctx context.Context, process *Process) error {
	return StartAll(ctx, listIfPresent(process))
}

func listIfPresent(process *Process) []*Process {
	if process == nil {
		return nil
	}
	return []*Process{process}
}

func (c *Cluster) buildMirrorInfo(saved *definition) *MirrorInfo {
	if c.MirrorStore == nil {
		return nil
	}
	shard := ShardInfo{Endpoint: c.MirrorStore.URL, ProcessInfo: c.MirrorStore.buildInfo()}
	info := &MirrorInfo{Store: StoreInfo{saved.getMirrorStoreURL(), saved.MirrorCredentials, shard, []ShardInfo{shard}}}
	if c.Mirror != nil {
		info.URL, info.ProcessInfo = c.Mirror.URL, c.Mirror.buildInfo()
	}
	return info
}
