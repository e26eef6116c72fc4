<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>@NAME@</name>
  <memory unit='MiB'>128</memory>
  <os>
    <type arch='x86_64' machine='q35'>hvm</type>
    <kernel>{kernel}</kernel>
    <initrd>{initrd}</initrd>
    <cmdline>console=ttyS0 quiet no_timer_check {words}</cmdline>
  </os>
  <features><acpi/></features>
  <devices>
    @DISKS@
    <serial type='file'><source path='{console}' append='on'/></serial>
  </devices>
  <!-- The odd size keeps clear of a fault in QEMU 7's emulation. -->
  <qemu:commandline>
    <qemu:arg value='-object'/><qemu:arg value='memory-backend-ram,id=odd,size=131080K'/>
    <qemu:arg value='-machine'/><qemu:arg value='memory-backend=odd'/>
    <qemu:arg value='-m'/><qemu:arg value='size=131080K'/>
  </qemu:commandline>
</domain>
