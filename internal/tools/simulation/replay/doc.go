// Package replay makes the goroutines of a testing/synctest bubble run in an order that depends only on a seed.
//
// That needs the build tag replay together with the edited standard library of package toolchain,
// and GOMAXPROCS=1. In any other build, IsEnabled is false and the Go scheduler decides the order.
package replay
